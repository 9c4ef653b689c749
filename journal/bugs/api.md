# Faults found in the API, the client, the CLI and the console

| Fault | Found by | Fix |
|---|---|---|
| During a total outage of a provider whose traffic had one target, the console and `providers list` said "ok". Only the target's breaker was open | Looking at a screenshot of a real outage | The permit issuer counts failing targets, and the API, metrics, CLI and console show them |
| An append to a paused leader took 10 s, although a new leader was known much earlier | SIGSTOP of a node under the Java client's load | The client abandons a request whose node has lost leadership: 2.2 s |
| `surety append` refused `2027-01-31 09:30:00Z` and `+0000` | Running respelled copies of a sample file | It respells a `time` that has a zone. Others stay errors, with their line |
| Parse errors advised users to enable Jackson features | The same run | The advice is removed from the message |
| The example backlog alert fired on the first scrapes, when `rate` has too few samples | Running the rules in Prometheus against a cluster | It must hold for 10 minutes |
| `surety append` printed "Checked 945 events" before its error, into a redirected standard error. The one-second progress timer started when the command object was created, so it counted option parsing and TLS set-up. It also printed after the last batch | CI, where a test expected one line | The timer starts with the first event, and progress goes only to a terminal and only while work remains |
