<Task version="1.2" xmlns="http://schemas.microsoft.com/windows/2004/02/mit/task">
  <RegistrationInfo><Description>Driftwood node</Description></RegistrationInfo>
  <Triggers>
    <BootTrigger/>
    <!-- This starts a node that has crashed, and is ignored while one runs. RestartOnFailure would cover only a launch that fails. -->
    <TimeTrigger><Repetition><Interval>PT1M</Interval></Repetition><StartBoundary>2026-01-01T00:00:00</StartBoundary></TimeTrigger>
  </Triggers>
  <Principals>
    <!-- S4U runs as the user, with no window and no stored password. -->
    <Principal id="user"><UserId>{{ascii .User}}</UserId><LogonType>S4U</LogonType><RunLevel>LeastPrivilege</RunLevel></Principal>
  </Principals>
  <Settings>
    <DisallowStartIfOnBatteries>false</DisallowStartIfOnBatteries>
    <StopIfGoingOnBatteries>false</StopIfGoingOnBatteries>
    <ExecutionTimeLimit>PT0S</ExecutionTimeLimit>
    <MultipleInstancesPolicy>IgnoreNew</MultipleInstancesPolicy>
    <!-- That of an ordinary program. A task has a lower one for the processor, the disk and memory. -->
    <Priority>4</Priority>
  </Settings>
  <Actions Context="user">
    <Exec><Command>{{ascii .Program}}</Command><Arguments>node --log-file "{{ascii .Folders.Settings}}\node.log"</Arguments></Exec>
  </Actions>
</Task>
