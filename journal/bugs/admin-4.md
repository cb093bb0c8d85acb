# admin-4: no farm could connect to a headquarters machine's second address

**Found by** an independent test of the operator's tools.

**It showed** after `init --address` with a service address, or one of several IPv6 ones. Joining worked, no farm got a link, and `doctor` blamed the firewalls.

**Cause.** The link's socket listens on every address, so the kernel chose the source of its answers. A farm takes them only from the address that it dialled.

**Fix.** Each answer names as its source the address that the farm's last datagram came to.

**Not taken.** Having `init` listen on that one address. It fails behind a NAT, and would not mend machines that are installed.

**Test.** `TestAFarmMayUseAnyAddressOfHeadquarters`, in `internal/net/satlink`.
