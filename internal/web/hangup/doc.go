// Package hangup tells a handler whether its request's sender has given up.
//
// net/http cancels a request when it reads the hang-up, which is a moment after it has begun the handler.
// A machine that was frozen finds both waiting, and would carry out what its sender took for failed.
// This asks the kernel what has come behind the request.
package hangup
