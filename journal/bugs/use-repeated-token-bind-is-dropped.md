# A repeated `token bind` was dropped

**Found by** a review of the design.

**How it showed.** Binding a name to A, B and A within a second left it with B.

**Cause.** A duplicate was known by its content and its time in seconds.

**Fix.** The request carries a retry id. The log also checks the caller's token now.

**Cost.** Each binding uses up a serial number.

**Test.** `each_binding_takes_effect_however_soon_it_repeats_an_earlier_one`.
