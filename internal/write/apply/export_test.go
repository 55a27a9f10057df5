package apply

const (
	MaxAlarmCount          = maxAlarmCount
	VersionOverheadBytes   = versionOverheadBytes
	ValueReadOverheadBytes = valueReadOverheadBytes
	MaxCompareCostBytes    = maxCompareCostBytes
)

func CheckCommand(command []byte) error {
	return (&keyCollector{keys: make([][]byte, 0, 4)}).addCommand(command)
}

func (s TxnSummary) GetMaxEncodedSizeBytes() int { return s.maxEncodedSizeBytes }

func GetCommandKind(command []byte) byte {
	kind, _, _ := openCommand(command)
	return byte(kind)
}
