//! What asks a program to stop: Ctrl-C, the closing of its console, a shutdown, and its installer.
//!
//! A peer that the launcher starts has no window to close. So it also listens for an event, which belongs
//! to this login and is named after the folder of the program.

use std::{
    env,
    future::poll_fn,
    io,
    os::windows::io::{AsRawHandle, OwnedHandle},
    ptr,
    task::{Context, Poll},
    thread,
};

use tokio::{signal::windows, sync::mpsc};
use windows_sys::Win32::{
    Foundation::{STATUS_CONTROL_C_EXIT, WAIT_OBJECT_0},
    System::Threading::{CreateEventW, INFINITE, SetEvent, WaitForSingleObject},
};

use super::calls::{owned, wide, worked};
use crate::identity::FileId;

type Listener = Box<dyn FnMut(&mut Context) -> Poll<Option<()>> + Send>;

/// One of those requests.
#[derive(Clone, Copy)]
pub struct Stop {
    /// What it is called.
    pub name: &'static str,
}

/// Requests that are listened for. From then on they never end the process at once.
pub struct Stops(Vec<(&'static str, Listener)>);

impl Stops {
    /// Those that stop a peer or a hub.
    pub fn of_service() -> io::Result<Self> {
        let (mut stops, event) = (Self::unless_ignored()?, installers_event()?);
        let (sender, mut receiver) = mpsc::unbounded_channel();
        thread::spawn(move || {
            // SAFETY: the handle is open.
            if unsafe { WaitForSingleObject(event.as_raw_handle(), INFINITE) } == WAIT_OBJECT_0 {
                _ = sender.send(());
            }
        });
        stops.0.push(("the installer's request", Box::new(move |it| receiver.poll_recv(it))));
        Ok(stops)
    }

    /// Those that would have ended this process.
    pub fn unless_ignored() -> io::Result<Self> {
        let (mut interrupt, mut breaking) = (windows::ctrl_c()?, windows::ctrl_break()?);
        let (mut closing, mut shutdown) = (windows::ctrl_close()?, windows::ctrl_shutdown()?);
        Ok(Self(vec![
            ("Ctrl-C", Box::new(move |it| interrupt.poll_recv(it))),
            ("Ctrl-Break", Box::new(move |it| breaking.poll_recv(it))),
            ("the closing of its console", Box::new(move |it| closing.poll_recv(it))),
            ("a shutdown", Box::new(move |it| shutdown.poll_recv(it))),
        ]))
    }

    /// Waits for one of them.
    pub async fn next(&mut self) -> Stop {
        poll_fn(|context| {
            let mut all = self.0.iter_mut();
            let come = all.find_map(|(name, poll)| {
                (poll(context) == Poll::Ready(Some(()))).then_some(Stop { name })
            });
            come.map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }
}

impl Stop {
    /// Ends with the status by which a shell knows that the command was interrupted.
    pub fn end_process(self) {
        std::process::exit(STATUS_CONTROL_C_EXIT);
    }
}

/// Asks each peer and hub that runs from this program's folder to stop.
pub fn stop_services() -> io::Result<()> {
    // SAFETY: the handle is open until the end of the statement.
    worked(unsafe { SetEvent(installers_event()?.as_raw_handle()) })
}

/// It is gone, and so no longer set, once all who were waiting have been woken.
fn installers_event() -> io::Result<OwnedHandle> {
    let FileId { device, number } = FileId::at(&env::current_exe()?.with_file_name(""))?;
    let name = wide(format!(r"Local\tideline-stop-{device:x}-{number:x}"));
    // SAFETY: the name is terminated, and the result is a new handle.
    unsafe { owned(CreateEventW(ptr::null(), 1, 0, name.as_ptr())) }
}
