// Package log keeps on disk what gateways have sent to one edge.
package log
