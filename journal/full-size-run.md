# The main job at full size: where the time goes

## Question

One 32-core host cannot run the customer's fleet. With 225 real-size servers on a shared host, a rack failure took the p99 of affected pools from 20 ms to 1.5 s, and
no idle processor was left to tell the product's waiting from the host's. Only separate machines can answer:

1. Rehearsal, 1,500 servers on 15 machines: what does a request cost in processor time across a real network, and does a rack failure saturate a machine with 100 servers?
2. Full size, 18,000 servers on 180 machines: which phase is furthest from its limit, and is that computing, waiting or a long tail?

Three rehearsals answered the first question. They cannot show what grows with the fleet: the directory of 4,000 pools, gossip, status queries, the auctions after the loss of
400 servers, and the cold start. The full run uses 225 machines with 80 servers each, because a machine's tunnel saturates near 30,000 packets a second.
