# Two copies, and second requests
