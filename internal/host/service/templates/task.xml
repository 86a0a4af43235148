<Task version="1.2" xmlns="http://schemas.microsoft.com/windows/2004/02/mit/task">
  <RegistrationInfo><Description>Driftwood node</Description></RegistrationInfo>
  <Triggers><BootTrigger/></Triggers>
  <Principals>
    <!-- S4U runs as the user, with no window and no stored password. -->
    <Principal id="user"><UserId>{{html .User}}</UserId><LogonType>S4U</LogonType><RunLevel>LeastPrivilege</RunLevel></Principal>
  </Principals>
  <Settings>
    <DisallowStartIfOnBatteries>false</DisallowStartIfOnBatteries>
    <StopIfGoingOnBatteries>false</StopIfGoingOnBatteries>
    <ExecutionTimeLimit>PT0S</ExecutionTimeLimit>
    <RestartOnFailure><Interval>PT1M</Interval><Count>255</Count></RestartOnFailure>
  </Settings>
  <Actions Context="user">
    <Exec><Command>{{html .Program}}</Command><Arguments>node</Arguments></Exec>
  </Actions>
</Task>
