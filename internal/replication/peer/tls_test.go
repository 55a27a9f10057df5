package peer

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/hex"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// encryptHandshakeRecords returns the first records that a client of TLS_AES_128_GCM_SHA256 sends after
// its handshake (RFC 8446, sections 5.2 and 7.3). crypto/tls has no call that sends a handshake message.
func encryptHandshakeRecords(t *testing.T, keyLog string, message []byte) (records []byte) {
	const handshakeType, applicationDataType, maxPayloadBytes = 22, 23, 16 << 10
	secret, err := hex.DecodeString(regexp.MustCompile(`CLIENT_TRAFFIC_SECRET_0 \w+ (\w+)`).FindStringSubmatch(keyLog)[1])
	require.NoError(t, err)
	expandLabel := func(label string, sizeBytes byte) []byte {
		key, err := hkdf.Expand(sha256.New, secret, string([]byte{0, sizeBytes, byte(len(label))})+label+"\x00", int(sizeBytes))
		require.NoError(t, err)
		return key
	}
	block, err := aes.NewCipher(expandLabel("tls13 key", 16))
	require.NoError(t, err)
	encryption, err := cipher.NewGCM(block)
	require.NoError(t, err)
	for index, payload := range slices.Collect(slices.Chunk(message, maxPayloadBytes)) {
		nonce := expandLabel("tls13 iv", 12)
		nonce[len(nonce)-1] ^= byte(index)
		payload = append(payload, handshakeType)
		header := binary.BigEndian.AppendUint16([]byte{applicationDataType, 3, 3}, uint16(len(payload)+encryption.Overhead()))
		records = encryption.Seal(append(records, header...), nonce, payload, header)
	}
	return records
}

func TestLongHandshakeMessageAfterTheTLSHandshakeIsRefused(t *testing.T) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, publicKey, privateKey)
	require.NoError(t, err)
	server := startPeer(t, 1, func(o *Options) {
		o.Listeners[0] = NewTLSListener(o.Listeners[0], &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}}})
	})
	var keyLog strings.Builder
	client, err := tls.Dial("tcp", server.address, &tls.Config{InsecureSkipVerify: true, KeyLogWriter: &keyLog})
	require.NoError(t, err)
	defer func() { _ = client.Close() }()
	if client.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		t.Skip("crypto/tls selects another cipher on a processor without AES instructions")
	}

	const certificateType, bodyBytes = 11, 200 << 10
	message := append(binary.BigEndian.AppendUint32(nil, certificateType<<24|bodyBytes), make([]byte, bodyBytes)...)
	// The server may close the connection during the write.
	_, _ = client.NetConn().Write(encryptHandshakeRecords(t, keyLog.String(), message))
	var answer welcome
	require.NoError(t, readHandshake(client, &answer))
	require.Contains(t, answer.Refusal.Reason, "a handshake message after the handshake")
}
