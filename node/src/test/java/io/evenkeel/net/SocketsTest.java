package io.evenkeel.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SocketsTest {
  /** Only epoll can set the timeout that ends a connection across a partition. */
  @ParameterizedTest
  @ValueSource(strings = {"x86_64", "aarch_64", "riscv64"})
  void epollIsShippedForEveryProcessorThatNettyBuildsItFor(String processor) {
    String library = "/META-INF/native/libnetty_transport_native_epoll_" + processor + ".so";
    assertThat(Sockets.class.getResource(library)).isNotNull();
  }
}
