# Outliving the scheduler's notice

Being measured.
