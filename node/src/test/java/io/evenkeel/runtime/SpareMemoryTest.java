package io.evenkeel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpareMemoryTest {
  @TempDir Path root;

  @BeforeEach
  void describeTheMachine() throws IOException {
    write("proc/meminfo", "MemTotal:  20000000 kB\nMemFree:  5 kB\nMemAvailable:  12000000 kB");
  }

  @Test
  void theTightestLimitAboveTheProcessCounts() throws IOException {
    write("proc/self/cgroup", "0::/slice/unit");
    write("sys/fs/cgroup/slice/unit/memory.max", "max");
    assertThat(spare().bytes()).isEqualTo(10_000_000L << 10);

    write("sys/fs/cgroup/slice/memory.max", "4000000000");
    write("sys/fs/cgroup/slice/memory.current", "3900000000");
    write("sys/fs/cgroup/slice/memory.stat", "file 7\ninactive_file 500000000\nactive_file 100");
    assertThat(spare().bytes()).isEqualTo(200_000_100);
  }

  @Test
  void theLimitAtWhichLinuxThrottlesCountsToo() throws IOException {
    write("proc/self/cgroup", "0::/unit");
    write("sys/fs/cgroup/unit/memory.max", "max");
    write("sys/fs/cgroup/unit/memory.high", "4000000000");
    write("sys/fs/cgroup/unit/memory.current", "4000000000");
    assertThat(spare().bytes()).isEqualTo(-400_000_000);

    write("sys/fs/cgroup/unit/memory.max", "3000000000");
    write("sys/fs/cgroup/unit/memory.current", "3000000000");
    assertThat(spare().bytes()).isEqualTo(-300_000_000);
  }

  @Test
  void aProcessMayHaveALimitOfItsOwn() throws IOException {
    write("proc/self/status", "VmRSS:  1100000 kB\nRssAnon:  1048576 kB");

    assertThat(new SpareMemory(root, 2L << 30, () -> 0).lastBytes()).isEqualTo((1024 - 128) << 20);
  }

  @Test
  void theHeapThatIsYetToBeTakenIsNotSpare() {
    assertThat(new SpareMemory(root, 0, () -> 500).lastBytes())
        .isEqualTo(spare().lastBytes() - 500);
  }

  @Test
  void theMostIsTheTightestLimitOfAnyKind() throws IOException {
    assertThat(spare().mostBytes()).isEqualTo(20_000_000L << 10);

    write("proc/self/cgroup", "4:memory,hugetlb:/slice/unit");
    write("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712");
    write("sys/fs/cgroup/memory/slice/memory.limit_in_bytes", "4000000000");
    write("sys/fs/cgroup/memory/slice/unit/memory.limit_in_bytes", "5000000000");
    assertThat(spare().mostBytes()).isEqualTo(4_000_000_000L);
    assertThat(new SpareMemory(root, 1 << 30, () -> 0).mostBytes()).isEqualTo(1 << 30);
  }

  @Test
  void theLastBytesLeaveTheSameReserveOnAnyMachine() {
    assertThat(spare().lastBytes()).isEqualTo((12_000_000L << 10) - (128 << 20));
  }

  @Test
  void aContainerOfTheFirstVersionSeesItsOwnGroupAtTheTop() throws IOException {
    write("proc/self/cgroup", "5:cpu:/docker/a\n4:memory:/docker/a");
    write("sys/fs/cgroup/memory/memory.limit_in_bytes", "4000000000");
    write("sys/fs/cgroup/memory/memory.usage_in_bytes", "3900000000");
    write("sys/fs/cgroup/memory/memory.stat", "active_file 1\ntotal_active_file 100000000");

    assertThat(spare().bytes()).isEqualTo(-200_000_000);
  }

  private SpareMemory spare() {
    return new SpareMemory(root, 0, () -> 0);
  }

  private void write(String file, String text) throws IOException {
    Files.createDirectories(root.resolve(file).getParent());
    Files.writeString(root.resolve(file), text + "\n");
  }
}
