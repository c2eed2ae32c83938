"""`s3torchconnector`'s storage for DCP, on a server of our own."""

from typing import Any

REGION = "us-east-1"


def s3_writer(endpoint: str, url: str, is_signed: bool = False) -> Any:
    from s3torchconnector.dcp import S3FileSystem, S3StorageWriter

    writer = S3StorageWriter(REGION, url)
    writer.fs = S3FileSystem(REGION, s3_client=_client(endpoint, is_signed))
    return writer


def s3_reader(endpoint: str, url: str, merge_reads: bool, is_signed: bool = False) -> Any:
    """Whether it is quicker to read through the gaps between wanted ranges depends on the layout."""
    from s3torchconnector import S3ReaderConstructor
    from s3torchconnector.dcp import S3FileSystem, S3StorageReader

    ranged = S3ReaderConstructor.dcp_optimized(**({} if merge_reads else {"max_gap_size": 0}))
    reader = S3StorageReader(REGION, url, reader_constructor=ranged)
    reader.fs = S3FileSystem(REGION, s3_client=_client(endpoint, is_signed), reader_constructor=ranged)
    return reader


def _client(endpoint: str, is_signed: bool) -> Any:
    from s3torchconnector import S3ClientConfig
    from s3torchconnector._s3client import S3Client

    config = S3ClientConfig(unsigned=not is_signed, force_path_style=True)
    return S3Client(REGION, endpoint=endpoint, s3client_config=config)
