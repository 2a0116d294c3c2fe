package io.evenkeel.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.runtime.Address;
import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.Codec;
import org.junit.jupiter.api.Test;

class HelloTest {
  @Test
  void aPeerIsRefusedOnlyIfNoLevelIsCommon() {
    var self = new Address("b.example", 1);
    var hello = new Hello("ours", new Address("a.example", 1), PeerLane.Kind.BULKY);
    byte[] frame = hello.encode(self).toByteArray();
    assertThat(Hello.read(new ByteReader(frame), "ours", self)).isEqualTo(hello);

    frame[7] = 99;
    assertThat(Hello.read(new ByteReader(frame), "ours", self)).isEqualTo(hello);

    frame[11] = 98;
    assertThatThrownBy(() -> Hello.read(new ByteReader(frame), "ours", self))
        .hasMessage("it is too new: it speaks no feature level below 98");

    frame[7] = 14;
    assertThatThrownBy(() -> Hello.read(new ByteReader(frame), "ours", self))
        .hasMessage("it is too old: it speaks no feature level above 14");
  }

  @Test
  void aPeerOfTheReleaseThatNamesNoReceiverIsTaken() {
    var self = new Address("b.example", 1);
    var hello = new Hello("ours", new Address("a.example", 1), PeerLane.Kind.BULKY);
    byte[] frame = hello.encode(self).toByteArray();
    int length = frame.length - Codec.of(Address.class).encode(self).length;

    assertThat(Hello.read(new ByteReader(frame, length), "ours", self)).isEqualTo(hello);
  }
}
