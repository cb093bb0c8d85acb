package records

// LostChangesAdvice ends health's reminder of changes that a restore has undone at a farm. Nothing is out of order any more.
const LostChangesAdvice = "make the later changes again, and above all revocations"
