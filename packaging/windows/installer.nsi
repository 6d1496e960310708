; Installs Tideline for one user, with no administrator. `/S` does so without asking.
Target amd64-unicode
RequestExecutionLevel user
ManifestDPIAware true
!include LogicLib.nsh
!include MUI2.nsh

!define LISTED "Software\Microsoft\Windows\CurrentVersion\Uninstall\Tideline"
!define AT_LOGIN "Software\Microsoft\Windows\CurrentVersion\Run"
!define LAUNCHER "$INSTDIR\tideline-launcher.exe"
!define MUI_ICON "${FILES}\tideline.ico"
!define MUI_UNICON "${FILES}\tideline.ico"
!define MUI_FINISHPAGE_RUN "${LAUNCHER}"
!define MUI_FINISHPAGE_RUN_TEXT "Open Tideline"

Name Tideline
OutFile "${OUT}"
InstallDir "$LOCALAPPDATA\Programs\Tideline"
!insertmacro MUI_PAGE_INSTFILES
!insertmacro MUI_PAGE_FINISH
!insertmacro MUI_UNPAGE_CONFIRM
!insertmacro MUI_UNPAGE_INSTFILES
!insertmacro MUI_LANGUAGE English

; A program cannot be deleted while it runs. A peer makes a last visit to its hubs before it stops.
!macro StopAndDelete
  ${For} $0 1 120
    Delete "$INSTDIR\tideline.exe"
    ${IfNot} ${FileExists} "$INSTDIR\tideline.exe"
      ${Break}
    ${EndIf}
    ExecWait '"${LAUNCHER}" --stop'
    Sleep 500
  ${Next}
  ${If} ${FileExists} "$INSTDIR\tideline.exe"
    MessageBox MB_ICONSTOP "A Tideline command is still running. End it, and try again." /SD IDOK
    Abort
  ${EndIf}
!macroend

; Runs the code between these two for each start at login that is this installation's: its name is $1, and its command $2.
!macro ForEachStartAtLogin
  StrCpy $0 0
  ${Do}
    EnumRegValue $1 HKCU "${AT_LOGIN}" $0
    ${IfThen} $1 == "" ${|} ${Break} ${|}
    IntOp $0 $0 + 1
    ReadRegStr $2 HKCU "${AT_LOGIN}" $1
    StrLen $3 '"${LAUNCHER}"'
    StrCpy $3 $2 $3
    ${IfThen} $3 != '"${LAUNCHER}"' ${|} ${Continue} ${|}
!macroend
!macro EndForEach
  ${Loop}
!macroend

Section
  !insertmacro StopAndDelete
  SetOutPath "$INSTDIR"
  File "${FILES}\*"
  WriteUninstaller "$INSTDIR\uninstall.exe"
  ; What the launcher starts would keep its working folder from being deleted.
  SetOutPath "$PROFILE"
  CreateShortcut "$SMPROGRAMS\Tideline.lnk" "${LAUNCHER}" "" "$INSTDIR\tideline.ico"
  CreateShortcut "$SMPROGRAMS\Tideline commands.lnk" "$SYSDIR\cmd.exe" '/k set "PATH=$INSTDIR;%PATH%"'

  WriteRegStr HKCU "${LISTED}" DisplayName Tideline
  WriteRegStr HKCU "${LISTED}" DisplayVersion "${VERSION}"
  WriteRegStr HKCU "${LISTED}" DisplayIcon "$INSTDIR\tideline.ico"
  WriteRegStr HKCU "${LISTED}" InstallLocation "$INSTDIR"
  WriteRegStr HKCU "${LISTED}" UninstallString '"$INSTDIR\uninstall.exe"'
  WriteRegStr HKCU "${LISTED}" QuietUninstallString '"$INSTDIR\uninstall.exe" /S'
  WriteRegDWORD HKCU "${LISTED}" NoModify 1
  WriteRegDWORD HKCU "${LISTED}" NoRepair 1

  ; An upgrade must not leave a peer off that is meant to be always on.
  ${If} ${Silent}
    !insertmacro ForEachStartAtLogin
      Exec $2
    !insertmacro EndForEach
  ${EndIf}
SectionEnd

; The dossiers are elsewhere, and stay.
Section Uninstall
  !insertmacro StopAndDelete
  !insertmacro ForEachStartAtLogin
    ClearErrors
    DeleteRegValue HKCU "${AT_LOGIN}" $1
    ${IfNotThen} ${Errors} ${|} IntOp $0 $0 - 1 ${|}
  !insertmacro EndForEach
  DeleteRegKey HKCU "${LISTED}"
  Delete "$SMPROGRAMS\Tideline.lnk"
  Delete "$SMPROGRAMS\Tideline commands.lnk"
  Delete "${LAUNCHER}"
  Delete "$INSTDIR\tideline.ico"
  Delete "$INSTDIR\README.md"
  Delete "$INSTDIR\CHANGELOG.md"
  Delete "$INSTDIR\LICENSE-APACHE"
  Delete "$INSTDIR\LICENSE-MIT"
  Delete "$INSTDIR\uninstall.exe"
  RMDir "$INSTDIR"
SectionEnd
