# Credentials

## Problem

Each link between machines needs encryption and the identity of both ends, created by one command.

## Options

| Option | Objection |
|---|---|
| Server TLS and a token for each subscription | Two mechanisms, and relays must hold every token |
| Certificates for host names | An address change needs a new certificate |
| Certificates for roles, from a private authority | Chosen |

Every relay certificate has the same reserved DNS name, which clients verify instead of the address.
The standard library's verification therefore stays enabled. Only relay certificates are valid for a
server, so a subscription cannot pose as a relay. A client does not distinguish one relay from
another; all relays serve the same data.

Each credential is one file that includes the authority's certificate, so installing a machine
means copying one file. There is no revocation list: to revoke a credential, remove its name from
the configuration, or replace the whole directory.

## Local users and revocation

A loopback relay permitted everything, so the user `nobody` could dump unpublished tables. Three options were
considered, and the last was built:

| Option | Drawback |
|---|---|
| TLS on loopback too | A step in the quick start, encryption on the fastest path, and appliers of 0.1.0 stop at the relay's upgrade |
| A token in the data directory | Those appliers stop too, and a client cannot tell the relay from another user's listener |
| The UID of the peer's socket | Linux only. A local proxy acts with its own user's rights |

A closed socket can show UID 0, and the kernel's lookup falls back to a listener on the same port. The lookup
therefore requires an inode and the exact remote port.

A list of revoked serial numbers cannot revoke a file that was deleted before it was reissued, and an outdated list
of valid ones would refuse a new credential. Each identity instead has a lowest valid issue number.
