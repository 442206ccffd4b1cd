# Like topology.jq, for a small backbone with each kind of redundancy. Run it with `jq -n -f`.
# Its hosts are 172.30.0.N in the underlay of network.sh:
#   1 to 4    three replicas and a client      12       the site "uplinks", with two uplinks
#   5 to 8    the members of p0                13 to 15 the two edges of "pair", and a host on their LAN
#   9 to 11   p1, p2 and p3                    16, 17   "primary", and "backup" for one of its prefixes
#   18        e0 to e15, at p0 and p1          19       w0 to w15 and "denied", at p2 and p3
def get_host: "172.30.0.\(.)";
def list_addresses: get_host as $host | [range(4) | {key: "abcd"[.:. + 1], value: "\($host):\(7000 + 100 * .)"}];
def build_pop($name; $hosts): {
  $name, ports: [$hosts[0] | list_addresses[] | {provider: .key, address: .value, capacity_mbps: 1000, path_capacity_mbps: 100}],
  members: [$hosts | to_entries[1:][] | {index: .key, addresses: (.value | list_addresses | from_entries)}]};
def build_site($name; $host; $subnet; $pops): {$name, $host, address: "\($subnet).9", object: {$name, tenant: "t", prefixes: ["\($subnet).0/24"], $pops}};
def build_flows($source; $destination):
  ["voice", 100, 172], ["trading", 50, 100], ["default", 20, 548], ["bulk", 40, 1472], ["tcp", 20, 1000] |
  {Source: $source.name, Destination: $destination.name, Address: $destination.address, Class: .[0], Rate: .[1], Bytes: .[2]};
def connect_sites($first; $second): build_flows($first; $second), build_flows($second; $first);

{p0: [5, 6, 7, 8], p1: [9], p2: [10], p3: [11]} as $pops | ["p0", "p1"] as $east_pops | ["p2", "p3"] as $west_pops |
[range(16) | build_site("e\(.)"; 18; "10.200.\(.)"; $east_pops)] as $east |
[range(16) | build_site("w\(.)"; 19; "10.201.\(.)"; $west_pops)] as $west |
(build_site("uplinks"; 12; "10.2.0"; $east_pops) | .flags = ["--uplink", "isp1", "--uplink", "isp2"]) as $uplinks |
(build_site("pair"; 15; "10.1.0"; $east_pops) | .role = "lan") as $pair |
build_site("primary"; 16; "10.3.0"; $west_pops) as $primary |
(build_site("backup"; 17; "10.4.0"; $west_pops | reverse) |
  .object.backup_prefixes = $primary.object.prefixes | .flags = ["--tun-address", "\($primary.address)/32"]) as $backup |
build_site("denied"; 19; "10.5.0"; $west_pops) as $denied |
($east + $west + [$uplinks, $pair, $primary, $backup, $denied]) as $sites |

{
  nodes: [
    ($pops | to_entries[] | .key as $name | .value | to_entries[] |
      {role: "pop", name: ("\($name)/\(.key)" | rtrimstr("/0")), host: (.value | get_host), flags: ["--metrics-listen", "127.0.0.1:9000"]}),
    ($sites[] | {role: (.role // "edge"), name, host: (.host | get_host), flags: (["--tun-address", "\(.address)/32"] + .flags), is_checked: true}),
    (range(2) | {role: "edge", name: "pair/\(.)", host: (13 + . | get_host), flags: ["--virtual-address", "10.1.0.1"]})],
  backbone: {providers: [{name: ("a", "b", "c", "d")}], pops: [$pops | to_entries[] | build_pop(.key; .value)], tenants: [{name: "t"}], sites: [$sites[].object]},
  # A TCP connection survives neither a change of site nor a deny rule. Low indexes of $west are the busiest.
  Plan: {PathCapacityMbps: 100, Flows: [
    (range(16) | connect_sites($east[.]; $west[. * . / 16 | floor])),
    (range(4) | connect_sites($uplinks, $pair; $west[15 - .])),
    (range(4) | (build_flows($east[.]; $primary) | .Backup = $backup.name), build_flows($east[.]; $denied) | select(.Class != "tcp"))]}
}
