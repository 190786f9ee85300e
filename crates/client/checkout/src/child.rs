//! Short-lived child processes, for what a process with several threads cannot do itself.

use std::ffi::c_void;
use std::io;

use nix::sys::signal::{SigSet, SigmaskHow};
use rustix::process::{Pid, WaitOptions, waitpid};

const STACK_BYTES: usize = 256 << 10;

/// A child that has done its work. Dropping this waits until the child has closed its files and gone.
pub struct EndingChild(Pid);

impl EndingChild {
    /// Runs `work` in a new process that shares this one's memory and descriptors, and has the new
    /// namespaces that `flags` of `clone` name. This thread is suspended meanwhile.
    ///
    /// The child can be killed by itself, so `work` should take no lock and allocate nothing.
    #[expect(unsafe_code, reason = "no safe wrapper starts a child that shares this memory")]
    pub fn run(flags: libc::c_int, mut work: &mut dyn FnMut()) -> io::Result<Self> {
        extern "C" fn start(work: *mut c_void) -> libc::c_int {
            // SAFETY: this is the pointer from below, and its owner is suspended.
            unsafe { (*work.cast::<&mut dyn FnMut()>())() };
            0
        }
        let mut stack = Vec::<u128>::with_capacity(STACK_BYTES / size_of::<u128>());
        let top = stack.spare_capacity_mut().as_mut_ptr_range().end.cast();
        let flags = flags | libc::CLONE_VM | libc::CLONE_FILES | libc::CLONE_VFORK | libc::SIGCHLD;
        // This process's signal handlers must not run in the child.
        let mask = SigSet::all().thread_swap_mask(SigmaskHow::SIG_SETMASK)?;
        // SAFETY: the child uses its own aligned stack, and otherwise stands in for this thread,
        // which CLONE_VFORK suspends until the child has let go of the memory.
        let pid = unsafe { libc::clone(start, top, flags, (&raw mut work).cast()) };
        let child = (pid > 0).then(|| Pid::from_raw(pid)).flatten().map(EndingChild);
        let child = child.ok_or_else(io::Error::last_os_error);
        mask.thread_set_mask()?;
        child
    }

    /// The child keeps its user namespace, and its folder in `/proc`, until this value is dropped.
    pub(crate) fn id(&self) -> i32 {
        self.0.as_raw_pid()
    }
}

impl Drop for EndingChild {
    fn drop(&mut self) {
        let _ = rustix::io::retry_on_intr(|| waitpid(Some(self.0), WaitOptions::empty()));
    }
}
