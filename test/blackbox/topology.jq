# Turns a list of hosts into a backbone, the placement of its nodes and a traffic plan. Input:
#   {"pop_count": 120, "site_count": 9000, "regions": [{"pops": [IP...], "edges": [IP...]}...], "members": [IP...]}
# PoPs and edges need separate hosts. A region's PoPs, at most 100 and the busiest first, take its hosts in
# turn, so a host that is listed twice gets twice as many. Provider N has the UDP ports 7N00 to 7N99.
# The optional "members" are further hosts, for a second member of each of the busiest PoPs.
.members as $member_hosts | .pop_count as $pop_count | .regions as $regions | ($regions | length) as $region_count |

# An index below $pop_count. Low indexes are the most frequent.
def draw_skewed: . * 0.6180339887 | . - floor | pow(.; 1.5) * $pop_count | floor;
def get_address: "10.200.\(.).1";
def build_flow($source; $draw; $class; $rate; $bytes):
  ($source % $pop_count) as $own | ($draw | draw_skewed | if . == $own then (. + 1) % $pop_count else . end) as $peer |
  {Source: "s\($source)", Destination: "s\($source - $own + $peer)", Address: ($peer | get_address), Class: $class, Rate: $rate, Bytes: $bytes};

[range($pop_count) | . as $pop | $regions[. % $region_count].pops as $hosts | (. / $region_count | floor) as $rank |
  {role: "pop", name: "p\($pop)", host: $hosts[$rank % ($hosts | length)], flags: ["--metrics-listen", "127.0.0.1:\(9000 + $pop)"]} | .host as $host |
  .object = {name, ports: [range(4) | {provider: "abcd"[.:. + 1], capacity_mbps: 1000, path_capacity_mbps: 100,
    address: "\($host):\(7000 + 100 * . + $rank)"}]} |
  .object.members = [($member_hosts[$pop] // empty) as $member_host |
    {index: 1, addresses: (.object.ports | map({(.provider): (.address | sub(".*:"; "\($member_host):"))}) | add)}]] as $pops |
[range($member_hosts | length) as $pop | $pops[$pop] | .name += "/1" | .host = $member_hosts[$pop]] as $members |

# Two tenants with equal addresses have a site at every PoP and carry the traffic. The other sites are idle.
[range(.site_count) | . as $site | (. < 2 * $pop_count) as $is_checked |
  (if $is_checked then [. % $pop_count, (. / $pop_count | floor), . % $pop_count]
   else [draw_skewed, 2 + (. / 30 | floor), . % 30] end) as [$pop, $tenant, $subnet] |
  $regions[$pop % $region_count].edges as $hosts |
  {role: "edge", name: "s\($site)", host: $hosts[($site / $region_count | floor) % ($hosts | length)], flags: ["--tun-address", "\($subnet | get_address)/32"], $is_checked} |
  .object = {name, tenant: "t\($tenant)", prefixes: ["10.200.\($subnet).0/24", "fd00:\(range(5)):\($subnet)::/48"],
    pops: ["p\($pop)", "p\(($pop + $region_count) % $pop_count)"]}] as $sites |

{
  nodes: ($pops + $members + $sites | map(del(.object))),
  backbone: {
    providers: [{name: ("a", "b", "c", "d")}], pops: [$pops[].object],
    tenants: ([{name: $sites[].object.tenant}] | unique), sites: [$sites[].object]
  },
  Plan: {PathCapacityMbps: 100, Flows: [range(2 * $pop_count) |
    build_flow(.; 9 * . + range(5); "voice"; 50; 172), build_flow(.; 9 * . + 5; "trading"; 50; 100),
    build_flow(.; 9 * . + 6; "default"; 20; 548), build_flow(.; 9 * . + 7; "bulk"; 80; 1472), build_flow(.; 9 * . + 8; "tcp"; 20; 1000)]}
}
