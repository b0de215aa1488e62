"""While a daemon runs, a read makes no system call, and a damaged page stays harmless."""

import os
import signal
from subprocess import PIPE

import pytest

from harness import BUILD_DIRECTORY, SOURCE_DIRECTORY, run_command, wait_until
from page_reader import STALE_PAGE_RESULT

# For each line of input, it reads the clock in a signal handler that blocks all signals. It prints
# the result, the state, and the library's calls of pthread_sigmask.
READER_SOURCE = r"""
#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <synctree/synctree.h>

static synctree_reader* reader;
static synctree_reading reading;
static synctree_result result;
static int call_count;

int pthread_sigmask(int operation, const sigset_t* signals, sigset_t* previous) {
  ++call_count;
  return sigprocmask(operation, signals, previous);
}

static void read_clock(int signal_number) { result = synctree_read(reader, &reading); }

int main(int argc, char** argv) {
  struct sigaction action = {.sa_handler = read_clock};
  sigfillset(&action.sa_mask);
  sigaction(SIGUSR1, &action, NULL);
  if (synctree_open(argv[1], &reader) != SYNCTREE_OK) return 1;
  while (getchar() != EOF) {
    call_count = 0;
    raise(SIGUSR1);
    printf("%d %s %d\n", result, synctree_get_state_name(reading.state), call_count);
    fflush(stdout);
  }
}
"""
LOCKED_WITHOUT_CALL = (0, "locked", False)


@pytest.fixture(scope="module")
def reader_path(tmp_path_factory):
    path = tmp_path_factory.mktemp("reader") / "reader"
    library_directory = BUILD_DIRECTORY / "lib"
    options = [f"-I{SOURCE_DIRECTORY}/include", f"-L{library_directory}", "-lsynctree"]
    options.append(f"-Wl,-rpath,{library_directory}")
    run_command("cc", "-x", "c", "-", "-o", path, *options, input=READER_SOURCE)
    return path


@pytest.fixture
def open_reader(network, reader_path):
    def start_reader(daemon, *command_prefix):
        command = [*command_prefix, reader_path, daemon.page_path]
        process = network.start_process(*command, stdin=PIPE, stdout=PIPE)

        def read_clock():
            print(file=process.stdin, flush=True)
            result, state, call_count = process.stdout.readline().split()
            return int(result), state, int(call_count) > 0

        return read_clock

    return start_reader


def wait_for_result(read_clock, expected):
    wait_until(lambda: read_clock() == expected, f"a read gives {expected}")


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM], ids=["crash", "exit"])
def test_reader_follows_a_restarted_daemon(grandmaster, open_reader, signal_number):
    read_clock = open_reader(grandmaster.start())
    wait_for_result(read_clock, LOCKED_WITHOUT_CALL)
    grandmaster.stop(signal_number)
    wait_for_result(read_clock, (0, "holdover", True))
    grandmaster.start()
    wait_for_result(read_clock, LOCKED_WITHOUT_CALL)


@pytest.mark.parametrize("is_paused", [False, True], ids=["running", "paused"])
@pytest.mark.parametrize(
    "damage_page",
    [lambda path: os.truncate(path, 0), lambda path: path.write_bytes(bytes(4096))],
    ids=["truncated", "zeroed"],
)
def test_damaged_page_ends_in_an_error(grandmaster, open_reader, damage_page, is_paused):
    read_clock = open_reader(grandmaster.start())
    wait_for_result(read_clock, LOCKED_WITHOUT_CALL)
    if is_paused:
        grandmaster.send_signal(signal.SIGSTOP)
    damage_page(grandmaster.page_path)
    wait_until(lambda: read_clock()[0] == STALE_PAGE_RESULT, "the read fails")
    grandmaster.send_signal(signal.SIGCONT)
    grandmaster.wait_for_events("clock_page_restored")
    wait_for_result(open_reader(grandmaster), LOCKED_WITHOUT_CALL)


def test_reader_in_another_ipc_namespace_uses_the_file(grandmaster, open_reader):
    read_clock = open_reader(grandmaster.start(), "unshare", "--map-root-user", "--ipc")
    wait_for_result(read_clock, (0, "locked", True))
    assert all(read_clock()[2] for _ in range(10))


def test_reader_that_cannot_identify_the_creator_uses_the_file(grandmaster, open_reader):
    read_clock = open_reader(grandmaster.start(), "unshare", "--user")
    wait_for_result(read_clock, (0, "locked", True))
    assert all(read_clock()[2] for _ in range(10))


def test_restart_outlasts_a_mirror_that_it_cannot_retire(grandmaster, open_reader):
    read_clock = open_reader(grandmaster.start())
    wait_for_result(read_clock, LOCKED_WITHOUT_CALL)
    # Until it is reaped, the process seems to run, as one of another PID namespace does.
    zombie = grandmaster.process
    zombie.kill()
    os.waitid(os.P_PID, zombie.pid, os.WEXITED | os.WNOWAIT)
    grandmaster.start()
    assert read_clock()[2], "the first read under the new daemon must use the file"
    zombie.wait()
    wait_for_result(read_clock, LOCKED_WITHOUT_CALL)
