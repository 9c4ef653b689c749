"""The messages of the worker protocol, from the descriptors that the build generates."""

from pathlib import Path
from typing import TYPE_CHECKING

from google.protobuf import descriptor_pb2, descriptor_pool, message_factory

FEATURE_VERSION = 3

if TYPE_CHECKING:
    from surety.records_pb2 import ObligationRequest as ObligationRequest
    from surety.worker_pb2 import ISOLATION_EXCLUSIVE as ISOLATION_EXCLUSIVE
    from surety.worker_pb2 import DeliveredEvent as DeliveredEvent
    from surety.worker_pb2 import Delivery as Delivery
    from surety.worker_pb2 import DeliveryResult as DeliveryResult
    from surety.worker_pb2 import EventOutput as EventOutput
    from surety.worker_pb2 import NodeMessage as NodeMessage
    from surety.worker_pb2 import WorkerHello as WorkerHello
    from surety.worker_pb2 import WorkerMessage as WorkerMessage
else:
    _pool = descriptor_pool.DescriptorPool()
    for _file in descriptor_pb2.FileDescriptorSet.FromString(
        Path(__file__).with_name("protocol.binpb").read_bytes()
    ).file:
        _pool.Add(_file)

    def _get_class(name):
        return message_factory.GetMessageClass(_pool.FindMessageTypeByName(f"surety.{name}"))

    ISOLATION_EXCLUSIVE = _pool.FindEnumTypeByName("surety.Isolation").values_by_name["ISOLATION_EXCLUSIVE"].number
    DeliveredEvent = _get_class("DeliveredEvent")
    Delivery = _get_class("Delivery")
    DeliveryResult = _get_class("DeliveryResult")
    EventOutput = _get_class("EventOutput")
    NodeMessage = _get_class("NodeMessage")
    ObligationRequest = _get_class("ObligationRequest")
    WorkerHello = _get_class("WorkerHello")
    WorkerMessage = _get_class("WorkerMessage")
