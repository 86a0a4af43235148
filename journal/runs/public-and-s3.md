# The public port and S3, measured
