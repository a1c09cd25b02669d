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
