package io.evenkeel.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.runtime.Address;
import io.evenkeel.wire.ByteReader;
import org.junit.jupiter.api.Test;

class HelloTest {
  @Test
  void aPeerIsRefusedOnlyIfNoLevelIsCommon() {
    var hello = new Hello("ours", new Address("a.example", 1), PeerLane.Kind.BULKY);
    byte[] frame = hello.encode().toByteArray();
    assertThat(Hello.read(new ByteReader(frame), "ours")).isEqualTo(hello);

    frame[7] = 99;
    assertThat(Hello.read(new ByteReader(frame), "ours")).isEqualTo(hello);

    frame[11] = 98;
    assertThatThrownBy(() -> Hello.read(new ByteReader(frame), "ours"))
        .hasMessage("it is too new: it speaks no feature level below 98");

    frame[7] = 14;
    assertThatThrownBy(() -> Hello.read(new ByteReader(frame), "ours"))
        .hasMessage("it is too old: it speaks no feature level above 14");
  }
}
