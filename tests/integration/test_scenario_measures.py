import pytest

from scenarios import measures
from scenarios.monitor import CounterSample, ZoneSample
from scenarios.result import Criterion


def sample_counter(get_bytes, seconds):
    times = [index / 50 for index in range(50 * seconds)]
    return [CounterSample(time, time, get_bytes(time), 0) for time in times]


def test_window_rates_find_a_burst_that_straddles_two_whole_seconds():
    samples = sample_counter(lambda time: 600 * (time > 1.9) + 600 * (time > 2.1), seconds=4)
    peak_rate = max(rate for _, rate in measures.compute_window_rates(samples))
    assert peak_rate == pytest.approx(1200)


def test_window_rates_do_not_overstate_a_steady_rate_when_a_sample_is_slow():
    samples = [CounterSample(0, 0.4, 0, 0), CounterSample(1, 1.5, 1500, 0)]
    assert measures.compute_window_rates(samples) == [(1.5, 1000)]


def test_longest_stall_counts_only_the_part_in_the_interval():
    stall = {"intervals": [[0, 10.5], [12, 13]]}
    assert measures.compute_longest_stall(stall, 10) == 1
    assert measures.compute_longest_stall(stall, 10, 12.25) == 0.5
    assert measures.compute_longest_stall(stall, 14) == 0


def test_quantile_is_the_nearest_rank():
    assert measures.compute_quantile(range(1, 201), 0.99) == 198
    assert measures.compute_quantile([3, 1, 2], 1) == 3
    assert measures.compute_quantile([], 0.5) is None


def test_hourly_growth_measures_a_leak_and_ignores_bursts():
    leak = [(60 * minute, 200 + minute) for minute in range(60)]
    bursts = [(60 * minute, 200 + minute * max(minute % 7 - 2, 0)) for minute in range(60)]
    assert measures.compute_hourly_growth(leak) == pytest.approx(30)
    assert measures.compute_hourly_growth(bursts) == 0


def test_hourly_growth_is_not_decided_by_one_low_sample():
    flat = [(second, 20) for second in range(3600)]
    leak = [(second, 20 + second / 360) for second in range(3600)]
    flat[100] = (100, 10)
    leak[3500] = (3500, 10)
    assert measures.compute_hourly_growth(flat) < 1
    assert measures.compute_hourly_growth(leak) == pytest.approx(50, abs=1)


def test_exposure_integrates_the_degraded_count():
    counts = {0: 4, 2: 1, 3: 0}
    samples = [ZoneSample(time, count, 0, frozenset(), 0) for time, count in counts.items()]
    assert measures.compute_exposure(samples) == 9


def test_unmeasured_criterion_is_not_met():
    assert not Criterion.evaluate("p99", None, "<=", 200).is_met


def test_history_counts_only_the_events_until_the_controller_last_led():
    log = ('time=1970-01-01T00:00:02.000Z level=info message="volume v: event=wait cause=x"\n'
           'time=1970-01-01T00:00:04.000Z level=info message="another line"\n')
    own_times = measures.parse_event_times(log)
    assert [measures.compute_history_bytes([1, 2, 3], own_times, now) for now in (1.5, 9)] == [
        0, 2 * measures.EVENT_BYTES]
