package execute

const (
	InitialWindow      = initialWindow
	OperationCostBytes = operationCostBytes
)
