package cli_test

import "testing"

func TestAGatewayOutlastsItsTokens(t *testing.T) {
	sh := newShell(t)
	sh.run("gateways,list", "No gateway")
	sh.run("gateways,set,scada,--farm,1,--quality,opc-ua", "error:", "no gateway named")
	sh.run("tokens,add,scada,--role,gateway,--farm,1", "Made")
	sh.run("gateways,set,SCADA,--farm,1,--quality,OPC-UA", "scada of farm 1: quality opc-ua, retained values undeclared")
	sh.run("gateways,set,scada,--farm,1,--retained,old", "quality opc-ua, retained values old")
	sh.run("gateways,set,scada,--farm,1,--aliases,Fixed", "retained values old, aliases fixed")
	sh.run("gateways,set,scada,--farm,1,--aliases,yes", "error:", "fixed if they are the same in every birth")
	sh.run("gateways,set,scada,--farm,1,--order,never-corrects", "order never-corrects")
	sh.run("gateways,set,scada,--farm,1,--order,Oldest-First", "aliases fixed, order oldest-first")
	sh.run("gateways,set,scada,--farm,1,--order,fifo", "error:", "oldest-first if it never sends")
	sh.run("gateways,set,scada,--farm,1,--quality,classic", "error:", "opc-classic if 0 is bad")
	sh.run("gateways,set,scada,--farm,1", "error:", "give the gateway's quality")
	sh.run("tokens,add,scada-2,--role,gateway,--farm,1,--gateway,Scada", "for the gateway scada: quality opc-ua")
	sh.run("tokens,add,scada-3,--role,gateway,--farm,1,--gateway,scada-2", "error:", "of the gateway scada")
	sh.run("tokens,add,scada-3,--gateway,scada", "error:", "only a token with the role gateway")
	sh.run("tokens,add,plc,--role,gateway,--farm,1", "make it again with --gateway")
	sh.run("tokens,revoke,scada", "Revoked")
	sh.run("tokens,list", "gateway scada of farm 1")
	sh.run("gateways,list", "opc-ua", "oldest-first", "scada-2", "plc")
	sh.run("gateways,remove,scada,--farm,1", "error:", "revoke scada-2 first")
	sh.run("tokens,revoke,scada-2", "Revoked")
	sh.run("gateways,set,scada,--farm,1,--quality,undeclared", "quality undeclared, retained values old")
	sh.run("gateways,remove,scada,--farm,1", "Removed")
	sh.run("gateways,remove,scada,--farm,1", "error:", "no gateway named")
}
