"""The verdicts on late bids, and the sample of answers, from packets that are made up."""

import unittest

import late
from capture import Packet
from packets import answers

CONNECTION = (b"host", 40000, 10000)
START = 10**15
# Sequence numbers wrap within the first request.
ORIGIN = 2**32 - 1000


def request(millis: float, sequence: int, size: int, ack: int) -> Packet:
    return Packet(START + int(millis * 1000), CONNECTION, True, (ORIGIN + sequence) % 2**32, size, ack)


def answer(millis: float, sequence: int, size: int, ack: int) -> Packet:
    return Packet(START + int(millis * 1000), CONNECTION, False, sequence, size, (ORIGIN + ack) % 2**32)


def traced(packets: list[Packet], written_millis: int = 0) -> tuple[str, float]:
    """Of a request of 2,000 bytes with a tmax of 80, whose answer of 1,500 was received after 90 ms."""
    times = START, START, START + written_millis * 1000, START + 90_000
    found = late.trace(late.LateBid(0, ["id"], "host", 10000, 40000, 2000, 1500, 80, *times), packets)
    return found.verdict, (found.out_micros - found.in_micros) / 1000


class Verdicts(unittest.TestCase):
    def test_the_first_byte_in_and_the_last_out_count_against_tmax_less_the_allowance(self) -> None:
        packets = [request(0, 0, 1400, 0), request(5, 1400, 600, 0), answer(6, 0, 1400, 2000)]
        self.assertEqual(traced([*packets, answer(70.5, 1400, 100, 2000)]), (late.LEFT_LATE, 70.5))
        self.assertEqual(traced([*packets, answer(70, 1400, 100, 2000)]), (late.HELD_BY_NETWORK, 70))

    def test_a_packet_that_is_sent_again_counts_from_its_first_time(self) -> None:
        packets = [request(0, 0, 2000, 0), request(1, 0, 2000, 0), answer(2, 0, 1500, 2000), answer(90, 0, 1500, 2000)]
        self.assertEqual(traced(packets), (late.HELD_BY_NETWORK, 2))

    def test_a_stalled_write_is_the_generators(self) -> None:
        packets = [request(85, 0, 2000, 0), answer(90, 0, 1500, 2000)]
        self.assertEqual(traced(packets, written_millis=85), (late.HELD_BY_GENERATOR, 5))

    def test_a_neighbour_of_the_same_sizes_is_not_taken_for_it(self) -> None:
        earlier = [request(-2, 0, 2000, 0), answer(-1, 0, 1500, 2000)]
        packets = [*earlier, request(3, 2000, 2000, 1500), answer(90, 1500, 1500, 4000)]
        self.assertEqual(traced(packets), (late.LEFT_LATE, 87))

    def test_an_answer_whose_end_is_missing_gets_no_verdict(self) -> None:
        self.assertEqual(traced([request(0, 0, 2000, 0), answer(1, 0, 1400, 2000)])[0], late.NOT_CAPTURED)


class Sample(unittest.TestCase):
    @staticmethod
    def session(origin: int, request_bytes: int) -> list[Packet]:
        """A handshake, a first answer with a ticket, and then two more, after 3 and 4 ms."""
        packets = []
        for number, (asked, answered) in enumerate([(1400, 1800), *((request_bytes, n) for n in (450, 900, 50))]):
            packets.append(request(10 * number, origin, asked, 0))
            origin += asked
            packets.append(answer(11 * number + 1, 0, answered, origin))
        return packets

    def test_handshakes_and_notices_are_left_out_even_where_a_port_is_used_again(self) -> None:
        packets = self.session(0, 2000) + self.session(50_000, 200) + self.session(100_000, 2000)
        self.assertEqual([timed[1:] for timed in answers(packets, https=True)], [(30, True), (40, False)] * 2)
