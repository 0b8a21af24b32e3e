# Bug 87: `config check` passed hosts that could not run, a broker with too many shards never stopped, and a change of authority hung

**Found by** an independent tester, which was a model, with `ops_check_passes_bad_hosts`, `ops_broker_with_more_shards` and `ops_two_authorities`.

**Hosts.** A ledger node's host goes into a URI, which has no underscores, and is compared with certificates' names after the JDK has taken off a last dot. Both are now refused by name.
Brokers' hosts keep the old rule, since such names work for them. Two rows of `FleetConfigTest.namesTheSettingAtFault` failed first.

**Shards.** A message for a shard that the ledger lacks threw, and closed the link before the first shard's reply could tell the broker the number. It is now passed over. The script is its test.

**Authorities.** All had one name and no key identifier, so OpenSSL tried only the first in the file. A new one has a name of its own and an identifier, which its certificates cite. The identifier is copied from the authority where it has one, as a user's own may be made otherwise.
`ConfigCommandTest.aCertificateNamesItsAuthoritysKey` failed first.

**Cost.** A ledger of one node whose host ends in a dot must drop the dot.
