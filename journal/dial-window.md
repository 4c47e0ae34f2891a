# Connecting a farm to a sender host that is short of CPU

## Problem

Three of six runs at 600 x 3,000 did not start ([where-the-time-goes.md](where-the-time-goes.md#600-x-3000)). Every receiver dialed every sender at once.
Once a host needed longer for all handshakes than their timeout of 5 s, it spent its time on handshakes that had been or would be abandoned.

We reproduced it on one machine: senders with one address on one CPU, stopped and continued by signals every 50 ms. One run each, on a busy machine.

| Senders x receivers, and the host's CPU share | Before | With the dial window |
|---|---|---|
| 40 x 800, 5% | Ready after 25 s, and 10,184 timeouts | Not run |
| 40 x 800, 2.5% | 10 receivers ready after 40 s; about 20,000 of 32,000 connections throughout | 31,000 connections after 40 s, and rising |
| 16 x 1,400, 2% | 7 ready after 31 s; 11,353 timeouts | All ready after 8 s, without a timeout |

In the second row, a sender gets the CPU only about every 5 s, so even a lone handshake can time out.

## Decision

- **A receiver's dials to one host are self-clocked.** It begins with two, and each answer starts the next one. An answer within 250 ms starts two,
  so a healthy host is connected after a few round trips. The suspension of dialers behind a silent host already existed; only its end has changed,
  from all at once to this.
- **The listener reads a proof that is waiting before it times a handshake out.** A dialer is connected once it has sent its proof. The first row showed
  457 ready receivers after 4 s and 2 after 6 s: the starved senders had closed connections whose proofs they had not yet read. The table's runs lack this change.

## Not chosen

- **One window per receiver for all hosts.** Silent hosts would hold it for 1.6 s each, and delay the healthy ones.
- **A handshake timeout that doubles.** A dialer would wait up to 20 s for a host that died during the handshake.
- **A limit across receivers.** It needs the scheduler, and one or two dials per receiver are already only a second of a slow host's time.

## Cost

If the first two senders of a host are silent while its others answer, those are dialed 1.6 s later, or [after 5 s if they are frozen](bugs/frozen-senders-block-dials.md), unless an attempt needs them. Refused dials are not limited.
The run on separate machines has not been repeated.
