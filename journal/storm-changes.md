# The changes to the deploy storm, one by one
