# Who may use `tfb api` without a token

## Problem

The server holds the operator key. Without token options it lent that key to every local account, and all clients shared its limits. The
manual's first example, `tfb api &` and then `curl`, has to keep working.

## Options

Only the chosen one was built.

| Option | Result |
|---|---|
| Read-only without a token | It breaks the example. |
| A Unix socket, with `SO_PEERCRED` | Browsers, Prometheus and existing URLs need TCP. |
| A generated token in a file of the account | Every existing client would have to read it. |
| `/proc/net/tcp` | It lists all connections, which are hundreds of thousands on a node's host, and would block the event loop. |
| **One `sock_diag` lookup of the client's socket** | Chosen. It needs no privilege, and its cost is constant. |

The lookup has two traps. The kernel reports a closed socket as root's, so a client could send a command and close. Without a match, it returns a
listener on the client's port. Both count as an unknown account, as does a kernel without `tcp_diag`.

The server accepts its own account and root, which can read its keys. It does not derive from the key file's mode who else could: groups, ACLs and
the path's directories would make that a guess.

## Limits

Clients without a credential cannot be told apart, so they form one class with its own queues and streams. At 1,024 connections, theirs are
replaced first. A new connection has shown no token yet, so that preference ends when only 256 of them remain.
