package api

import "levee.example/levee/internal/server/rpc"

// IndexMethods returns methods by their full names.
func IndexMethods(methods []Method) map[string]Method {
	methodsByName := map[string]Method{}
	for _, method := range methods {
		methodsByName[method.FullName] = method
	}
	return methodsByName
}

// GetGRPCMethods returns methods for rpc.NewServer.
func GetGRPCMethods(methods []Method) (descriptions []rpc.Method) {
	for _, method := range methods {
		descriptions = append(descriptions, method.Method)
	}
	return descriptions
}
