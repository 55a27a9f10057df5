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
