# The simulator's checker refuses a justified `no_bandwidth`

**No product bug.** Seed 14,009,259 failed with "avoidable drop" at commit `946a6dc`. It passes at release 0.4.0, whose seeds draw other
events. The rule stays: it can raise a false alarm, but accepting `no_bandwidth` would hide the avoidable drops that have this reason.

The workers of three of six receivers hang, and `limit_link` slows the other three. A frame stays in transfer on a limited
link for 1.4 s and is dropped as `no_bandwidth`. `check_drop_is_unavoidable` accepts only `no_credit` and `transfer_timeout`.
With `no_bandwidth` accepted too, in a temporary copy of `946a6dc`, the whole seed passes, including the checks that no
healthy receiver had a free slot (P6) or took newer frames (P3). The checker is unchanged.
