# A command crashed after it had done its work

**Who found it.** CI, once, on a busy machine.

**How it showed.** `up` printed all its output and then died of a signal. The kernel's log named a segmentation fault in `pthread_detach`.

**Why.** Each command shut its runtime down in the background, which tells all threads to exit and then detaches them. In glibc 2.36, `pthread_detach` reads a thread's descriptor after that thread may have freed its stack. This is inferred from the faulting address.

**The fix.** A command leaves its runtime alone, because the process ends anyway. A replica joins the threads of its log from another thread.

**The test.** None shows it, because the window is a few instructions inside glibc.
