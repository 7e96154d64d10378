# Complete HTTP, and clients behind a proxy

## Problem

Trials as a new user found:

- Behind nginx's `grpc_pass`, Python and the command line failed with "a message has 8585216 bytes", and blob URLs bypassed the proxy.
- HTTP could not create a table or insert a row, and OpenAPI typed every action as `object`.
- Each paged request or count took its own lease of 5 minutes. 80,000 piled up, at 250 to 390 searches a second against 1,720 without pages.

The rejected options below were reasoned about, not built.

## Reads through a proxy

Reads, pings and the lookup of a table's ID use the native protocol, and blobs come straight from the workers.

| Option | Verdict |
| --- | --- |
| A TCP proxy | Passes the native protocol, but the workers must still be reachable, and a cursor's calls can reach another coordinator |
| Tunnel native connections in a gRPC stream | Nothing else would change, but a coordinator would relay connections to addresses that a client names |
| Detect the proxy, and fall back to Flight | A batch job would silently send all its images through one coordinator |
| An option of `connect` | Every place that stores URLs would need it too: the environment, pickled clients, Ray and PyTorch workers |
| **A URL scheme that makes only Flight calls** | Chosen. `DoGet` already assembles blobs and resumes by offset, and the change feed already had the loop that resumes it |

The client cannot ping the coordinators behind a proxy, so it hedges nothing there, and relies on timeouts.

**Wrong guess:** that a `grpc` URL fails in one way. Without TLS, nginx's first HTTP/2 frame reads as a huge length. With TLS, it refuses the ALPN name first. Both errors now name the remedy.

Blob URLs follow `X-Forwarded-Host` and `X-Forwarded-Proto`. A node option would allow only one public name. The headers need no trust, because only the caller that sent them gets the URL.

## Shared leases for pages

Blob URLs already shared one lease for each version. A page token could not, because it named its lease, and whoever knows the ID can renew or release it.

| Option | Verdict |
| --- | --- |
| No lease: name the version | Retention, a purge or an erasure ends the pages, and below role admin any takedown refuses them |
| A new shared lease for each later page | One that is granted after a takedown is bound by it, so the pages would fail |
| **A masked and signed ID of the first page's shared lease** | Chosen. Each page renews it. The token has the deadline that the caller's own lease would have had, so paging cannot hold a version longer than before, apart from the last renewal |

Pages of an older version keep their own leases: a chain of shared ones could hold that version for good.

## Typed actions

A handwritten schema for over 60 actions would drift, as the handwritten list of their names had to be edited by every change. `schemars` derives them from the types that parse the bodies, with their doc comments.
A test sends every field of every action to a server, and compares the refusals with the document. It found one action at once for which the generator had assumed a `table_id`.

An upsert is an action beside `merge`, not a new route, so it has that one's memory limits, request IDs and conversions.
