package api

import (
	"fmt"
	"net/http"
	"strconv"

	"levee.example/levee/internal/resource/budget"
)

const (
	// MemoryBudgetPath takes a PUT that changes the memory budget of the member that receives it.
	MemoryBudgetPath = "/levee/memory-budget"
	// MemoryBudgetParameter is the query parameter with the new budget, in bytes.
	MemoryBudgetParameter = "bytes"
)

// NewMemoryBudgetHandler serves MemoryBudgetPath. It answers before the member has shrunk.
func NewMemoryBudgetHandler(target *budget.Target) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		budgetBytes, err := strconv.ParseInt(request.URL.Query().Get(MemoryBudgetParameter), 10, 64)
		if err != nil {
			http.Error(writer, fmt.Sprintf("parameter %q: %v", MemoryBudgetParameter, err), http.StatusBadRequest)
		} else if err := target.RequestBudget(budgetBytes); err != nil {
			http.Error(writer, err.Error(), http.StatusConflict)
		}
	}
}
