//! Files and folders that only their owner may use.
//!
//! A private folder has an access list that names its user and the system, takes nothing from the folder
//! above, and is inherited by all that is made in it. Administrators can take any file, as root can.

use std::{
    fs::{File, OpenOptions},
    io,
    path::Path,
    ptr,
};

use windows_sys::Win32::{
    Foundation::{ERROR_INSUFFICIENT_BUFFER, GENERIC_READ, GENERIC_WRITE, LocalFree},
    Security::{
        ACCESS_ALLOWED_ACE, ACE_HEADER, ACL,
        Authorization::{
            ConvertStringSecurityDescriptorToSecurityDescriptorW, GetNamedSecurityInfoW,
            SDDL_REVISION_1, SE_FILE_OBJECT, SetNamedSecurityInfoW,
        },
        DACL_SECURITY_INFORMATION, GetAce, GetSecurityDescriptorControl, GetSecurityDescriptorDacl,
        GetSecurityDescriptorOwner, OWNER_SECURITY_INFORMATION,
        PROTECTED_DACL_SECURITY_INFORMATION, PSECURITY_DESCRIPTOR, SE_DACL_PROTECTED,
        SECURITY_ATTRIBUTES, UNPROTECTED_DACL_SECURITY_INFORMATION,
    },
    Storage::FileSystem::{
        CREATE_NEW, CreateDirectoryW, CreateFileW, FILE_ATTRIBUTE_NORMAL, FILE_SHARE_DELETE,
        FILE_SHARE_READ, FILE_SHARE_WRITE,
    },
    System::SystemServices::{ACCESS_ALLOWED_ACE_TYPE, ACCESS_DENIED_ACE_TYPE},
};

use super::{
    calls::{no_error, owned, wide, wide_path, worked},
    user::{self, ADMINISTRATORS, CREATOR, EVERYONE, SYSTEM},
};

/// Opens a file to read and write, and makes it if it is absent. It is as private as its folder.
pub fn file() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.read(true).write(true).create(true);
    options
}

/// Makes a file that has to be new. It is for this user only, or else for whoever is usual there.
pub fn create_new(path: &Path, is_private: bool) -> io::Result<File> {
    if !is_private {
        return file().create_new(true).open(path);
    }
    let (path, security) = (wide_path(path)?, Security::private("")?);
    // SAFETY: the path is terminated, the descriptor outlives the call, and the result is a new handle.
    let handle = unsafe {
        owned(CreateFileW(
            path.as_ptr(),
            GENERIC_READ | GENERIC_WRITE,
            FILE_SHARE_READ | FILE_SHARE_WRITE | FILE_SHARE_DELETE,
            &security.attributes(),
            CREATE_NEW,
            FILE_ATTRIBUTE_NORMAL,
            ptr::null_mut(),
        ))
    };
    handle.map(File::from)
}

/// Gives a file the permissions that `model` has.
pub fn copy_permissions(model: &Path, file: &Path) -> io::Result<()> {
    Security::of(model)?.apply_to(file)
}

/// Makes a folder for this user only, unless it exists. The one above it must exist.
pub fn make_folder(path: &Path) -> io::Result<()> {
    let (name, security) = (wide_path(path)?, Security::private(INHERITED)?);
    // SAFETY: the path is terminated, and the descriptor outlives the call.
    let made = worked(unsafe { CreateDirectoryW(name.as_ptr(), &security.attributes()) });
    if path.is_dir() { Ok(()) } else { made }
}

/// Closes a folder to other users, with all that inherits from it. Another user's is refused, since she
/// would be shut out.
pub fn close_folder(path: &Path) -> io::Result<()> {
    match Owner::of(path)?.is_us() {
        true => Security::private(INHERITED)?.apply_to(path),
        false => Err(io::ErrorKind::PermissionDenied.into()),
    }
}

/// Whether other users have any right to it.
pub fn is_open_to_others(path: &Path) -> io::Result<bool> {
    let (security, own) = (Security::of(path)?, user::own()?);
    let list = security.access_list()?;
    // SAFETY: the list lies in `security`, and each entry is read as the type that its header gives.
    unsafe {
        // To have no list is to let everyone in.
        let Some(&ACL { AceCount: count, .. }) = list.as_ref() else { return Ok(true) };
        for index in 0..count {
            let mut entry = ptr::null_mut();
            worked(GetAce(list, index.into(), &raw mut entry))?;
            let is_harmless = match u32::from((*entry.cast::<ACE_HEADER>()).AceType) {
                ACCESS_DENIED_ACE_TYPE => true,
                ACCESS_ALLOWED_ACE_TYPE => {
                    let allowed = &raw mut (*entry.cast::<ACCESS_ALLOWED_ACE>()).SidStart;
                    [&own, SYSTEM, ADMINISTRATORS, CREATOR]
                        .contains(&&*user::named(allowed.cast())?)
                }
                _ => false,
            };
            if !is_harmless {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// The user to whom a file belongs.
#[derive(PartialEq, Eq)]
pub struct Owner(String);

impl Owner {
    /// That of the file at `path`.
    pub fn of(path: &Path) -> io::Result<Self> {
        let (security, mut owner, mut is_default) = (Security::of(path)?, ptr::null_mut(), 0);
        // SAFETY: the owner lies in `security`.
        unsafe {
            worked(GetSecurityDescriptorOwner(security.0, &raw mut owner, &raw mut is_default))?;
            if owner.is_null() { Ok(Self(EVERYONE.into())) } else { user::named(owner).map(Self) }
        }
    }

    /// Whether that is the user who runs this process, or nobody in particular. What is made "as
    /// administrator" belongs to that group, and what is on a stick to everyone.
    pub fn is_us(&self) -> bool {
        [ADMINISTRATORS, EVERYONE].contains(&&*self.0) || user::own().is_ok_and(|it| it == self.0)
    }
}

/// The flags by which files and folders inherit an entry.
const INHERITED: &str = "OICI";

/// How often a call is made, if the descriptor keeps changing meanwhile.
const TRIES: usize = 16;

/// Makes a call that measures a file's descriptor and then reads it. Another process can lengthen it in between.
fn once_steady(mut call: impl FnMut() -> u32) -> io::Result<()> {
    let mut codes = (0..TRIES).map(|_| call());
    no_error(codes.find(|&it| it != ERROR_INSUFFICIENT_BUFFER).unwrap_or(ERROR_INSUFFICIENT_BUFFER))
}

/// A security descriptor that Windows has allocated.
struct Security(PSECURITY_DESCRIPTOR);

impl Security {
    fn private(flags: &str) -> io::Result<Self> {
        let own = user::own()?;
        let text = wide(format!("O:{own}D:P(A;{flags};FA;;;{own})(A;{flags};FA;;;{SYSTEM})"));
        let mut made = Self(ptr::null_mut());
        // SAFETY: the text is terminated.
        worked(unsafe {
            ConvertStringSecurityDescriptorToSecurityDescriptorW(
                text.as_ptr(),
                SDDL_REVISION_1,
                &raw mut made.0,
                ptr::null_mut(),
            )
        })?;
        Ok(made)
    }

    fn of(path: &Path) -> io::Result<Self> {
        let (path, mut found) = (wide_path(path)?, Self(ptr::null_mut()));
        // SAFETY: the path is terminated.
        once_steady(|| unsafe {
            GetNamedSecurityInfoW(
                path.as_ptr(),
                SE_FILE_OBJECT,
                OWNER_SECURITY_INFORMATION | DACL_SECURITY_INFORMATION,
                ptr::null_mut(),
                ptr::null_mut(),
                ptr::null_mut(),
                ptr::null_mut(),
                &raw mut found.0,
            )
        })?;
        Ok(found)
    }

    fn attributes(&self) -> SECURITY_ATTRIBUTES {
        let bytes = size_of::<SECURITY_ATTRIBUTES>() as u32;
        SECURITY_ATTRIBUTES { nLength: bytes, lpSecurityDescriptor: self.0, bInheritHandle: 0 }
    }

    /// It is null if there is none, and is good only while this value lives.
    fn access_list(&self) -> io::Result<*mut ACL> {
        let (mut list, mut is_present, mut is_default) = (ptr::null_mut(), 0, 0);
        // SAFETY: the descriptor is whole.
        worked(unsafe {
            GetSecurityDescriptorDacl(
                self.0,
                &raw mut is_present,
                &raw mut list,
                &raw mut is_default,
            )
        })?;
        Ok(list)
    }

    /// Gives a file this access list.
    fn apply_to(&self, path: &Path) -> io::Result<()> {
        let (path, list, mut control, mut revision) = (wide_path(path)?, self.access_list()?, 0, 0);
        // SAFETY: the descriptor is whole, the list lies in it, and the path is terminated.
        unsafe {
            worked(GetSecurityDescriptorControl(self.0, &raw mut control, &raw mut revision))?;
            let inheriting = match control & SE_DACL_PROTECTED {
                0 => UNPROTECTED_DACL_SECURITY_INFORMATION,
                _ => PROTECTED_DACL_SECURITY_INFORMATION,
            };
            let (parts, nobody) = (DACL_SECURITY_INFORMATION | inheriting, ptr::null_mut());
            once_steady(|| {
                SetNamedSecurityInfoW(
                    path.as_ptr(),
                    SE_FILE_OBJECT,
                    parts,
                    nobody,
                    nobody,
                    list,
                    ptr::null(),
                )
            })
        }
    }
}

impl Drop for Security {
    fn drop(&mut self) {
        // SAFETY: it is null, or was allocated for this value alone.
        unsafe { LocalFree(self.0) };
    }
}
