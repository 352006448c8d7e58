# One packet to etcd, and one back

## The problem

On 500 machines, etcd's were 71–82% taken, and every packet passed through a tunnel at both ends. On one machine, a profile of a member gave its transactions a quarter of its time, and the reading of frames 22%.
The sockets' counters (`ss -ti`) showed **7.5 packets for each request**, where two and an acknowledgement would do.

| Packets | Cause |
|---|---|
| Three to etcd, for one request | By its code, hyper sends the head, and the body only once the stream has opened. The body's end is a frame of its own. |
| One more each way | A gRPC server measures the link with a ping whenever data arrives and its last ping has been answered. A node talks to a member a few times a second, so that is nearly every request. |
| Two acknowledgements | Of all those. |

## Options

| Option | Verdict |
|---|---|
| Keep tonic's channel, and hold writes back below it | It would have to guess when a request is whole, which it cannot see through TLS. |
| **Use `h2` directly** (`channel.rs`, `grpc.rs`) | Chosen. Head and body are queued together. It costs about 300 lines for connecting, pinging and gRPC's framing. |
| Have etcd fix its window, which ends the pings | It has no flag for that. |
| Never answer that ping | The window would stay at 64 KiB, and a batch of a megabyte would take 16 round trips. |
| **Answer it when the server next asks for data** (`frames.rs`) | Chosen. That is after a quarter of the window, and so at once under a large request. Other pings are answered at once. |
| A proxy in the guard, which merges all nodes' reads | Not built. It needs the client port, TLS and every rule about connections again, and adds a hop. It is the only way that we see to batch across nodes. |

## The gain

Sixty gateways sent one group 75 resolves and 40 commits a second, without TLS. The old build ran once and the new one often, with the same counts to within 0.03.

| For each request to etcd | `4378058e` | Now |
|---|---|---|
| Packets with data, to the member | 3.83 | 1.09 |
| Packets with data, from it | 1.79 | 1.07 |
| All packets | 7.46 | **2.77** |

The first row's fall is from both changes, and the second's from the ping alone.

**We could not show that etcd uses less processor time on loopback.** A client's request cost the three members 9.5 ms before, and 7.9 to 10.2 ms in later runs, while the machine's load went from 20 to 140. The gain should lie in the tunnels, which that rig lacks.
Large batches and TLS were not measured.

## What was left

- **A commit takes three round trips:** to the leader, from it to a follower, and for the receipt. Asking for the receipt early could spare half of one at most, since a follower learns of the commit only as the node does. Sending the commit through a follower takes three too.
- **A read still asks three members,** because the third guards against damage that two share.
- **The 14 or 15 calls for a request** in [an earlier run](lagging-members.md) did not return: `4378058e` made 13.1, and this build 13.2 to 13.5.
- A request for `/metrics` reads two records of the first group, at most every five seconds.
