# What a process loads only once, and proxies

In 0.3.0 a provider's name was resolved only for a new connection, so traffic never followed it. This is the search for the rest of that kind, by reading every use of files, names and TLS contexts.

| What can change | Who reads it | Before | Now |
|---|---|---|---|
| A node's certificate, key and authority | Both ports, and the expiry metric | Once. A renewal without a restart ended in an outage | Checked at most once a second, when a connection or a scrape needs them |
| The token file | The Java client and the CLI | Once, so a long `tail` failed after a rotation | At most once a second. The last token stays if the file is gone |
| The token file | Nodes, workers, and the other two clients | Followed | |
| The authority | A Java worker | Once | For each connection |
| The authority | The three clients, and TypeScript and Python workers | Once | Once: a [known issue](../README.md#known-issues). An authority lasts years |
| S3 credentials in a profile | The AWS SDK | Followed. The guess was that it does not, but the test for a fix passed without it | |
| Providers' secrets and authorities, and the addresses of providers, resolvers and S3 | Nodes | Followed | |
| The address of a node or a collector | Peers, workers, clients and the exporter | For each new connection | Unchanged. An old address that still answers is the same node, which is as good as the new one. A collector that still accepts spans keeps getting them |
| `--config`, jars, the environment, the JDK's trust store | All | At the start | Unchanged: these define the process |

**A reload is riskier than a restart,** because every node can get a bad file at the same moment. So new TLS files must first pass a mutual handshake with themselves, which checks the key, the
validity, the authority and both roles. Files that fail are logged and ignored. The check runs on its own thread, so the first connection after a change still gets the old certificate.
Tests: `ReplacedFilesTest`, `PeerNetworkTest.usesReplacedTlsFilesWithoutARestart` and `loadsNoTlsFilesThatDoNotFitEachOther`, `WorkerGatewayTest.trustsAReplacedAuthorityWithoutARestart`.

## Behind a proxy
[One run](experiments/reverse-proxy/run.sh) put nginx 1.22 with its default settings before three nodes, without TLS. `HTTP_PROXY`, `HTTPS_PROXY` and `ALL_PROXY` named a closed port for every process.

| Case | Result |
|---|---|
| The cluster, ten other commands, the console's page, and stream names with `/`, `//`, `%` and spaces | Work. The variables are ignored. The AWS SDK, which documents that it obeys them, was not in this run |
| Each client: 9 MB of concurrent appends, and a tail that is idle for 70 s | Work |
| The Java client with its default discovery, where the node's own URL never answers | Works. The longest of 70 appends took 104 ms |
| `surety append` and `import` of 9 MB | **Failed** with 413: a batch has 2 MiB, and the proxy's limit is 1 MiB. A batch that gets 413 is now halved (`CommandFailureTest.appendsInSmallerBatchesBehindAProxyWithABodyLimit`) |
| A worker | Gets 426, since nginx drops `Upgrade` by default. A worker connects to every node by that node's own URL, so no shared proxy can serve it |

Calls to providers cannot use a forward proxy, as the manual says. A proxy that holds a request would break the bound on when it can arrive.
