package config

import (
	"crypto/tls"
	"errors"
	"fmt"
	"os"

	"go.etcd.io/etcd/client/pkg/v3/transport"
)

// CheckTLSFiles reports every file with which all handshakes would fail. etcd's library reads most of them only in a handshake.
func (c *Config) CheckTLSFiles() error {
	return errors.Join(checkTLSFiles(c.ClientTLS, "--", "--client-crl-file"), checkTLSFiles(c.PeerTLS, "--peer-", "--peer-crl-file"))
}

func checkTLSFiles(info transport.TLSInfo, flagPrefix, revocationFlag string) error {
	return errors.Join(
		checkKeyPair(flagPrefix, info.CertFile, info.KeyFile),
		checkKeyPair(flagPrefix+"client-", info.ClientCertFile, info.ClientKeyFile),
		checkFile(flagPrefix+"trusted-ca-file", info.TrustedCAFile, func(contents []byte) error {
			_, err := parseAuthorities(contents)
			return err
		}),
		checkFile(revocationFlag, info.CRLFile, func(contents []byte) error {
			_, err := parseRevocationLists(contents)
			return err
		}),
	)
}

func checkKeyPair(flagPrefix, certificatePath, keyPath string) error {
	if certificatePath == "" && keyPath == "" {
		return nil
	}
	if _, err := tls.LoadX509KeyPair(certificatePath, keyPath); err != nil {
		return fmt.Errorf("%[1]scert-file=%[2]q and %[1]skey-file=%[3]q: %[4]w", flagPrefix, certificatePath, keyPath, err)
	}
	return nil
}

func checkFile(flag, path string, checkContents func([]byte) error) error {
	if path == "" {
		return nil
	}
	contents, err := os.ReadFile(path)
	if err == nil {
		err = checkContents(contents)
	}
	if err != nil {
		return fmt.Errorf("%s=%q: %w", flag, path, err)
	}
	return nil
}
