// Package socket asks the system what has come on a connection, without reading it.
package socket
