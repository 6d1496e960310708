//! Frames, in any order, from a member or from someone who was removed.
//!
//! Each is an honest frame with some damage, which may leave nothing of it.

#![no_main]

use tideline_sim::frames::Target;

thread_local! {
    static TARGET: Target = Target::new().expect("an honest sync succeeds");
}

/// Where, how many bytes go, and what comes instead.
type Damage = (u8, u8, Vec<u8>);

libfuzzer_sys::fuzz_target!(|input: (bool, Vec<(u8, Vec<Damage>)>)| {
    TARGET.with(|target| {
        let frames = Vec::from_iter(input.1.into_iter().map(|(which, damage)| {
            let mut frame = target.frames[usize::from(which) % target.frames.len()].clone();
            for (at, removed, inserted) in damage {
                let at = frame.len().min(at.into());
                frame.splice(at..frame.len().min(at + usize::from(removed)), inserted);
            }
            frame
        }));
        let frames = Vec::from_iter(frames.iter().map(Vec::as_slice));
        target.send(input.0, &frames).expect("hostile frames leak nothing and stall nobody");
    });
});
