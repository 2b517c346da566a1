# The window and the size of jobs
