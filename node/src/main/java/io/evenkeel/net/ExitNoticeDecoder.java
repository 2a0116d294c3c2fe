package io.evenkeel.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.evenkeel.runtime.ExitNotice;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;

/**
 * Takes an accepted connection that brings an {@link ExitNotice}, and steps aside for any other.
 * Neither TLS nor a hello begins with a notice's first byte.
 */
final class ExitNoticeDecoder extends ByteToMessageDecoder {
  private static final int BYTES = ExitNotice.PREFIX.length() + 2 * Long.BYTES;

  private final Consumer<ExitNotice> receiver;

  ExitNoticeDecoder(Consumer<ExitNotice> receiver) {
    this.receiver = receiver;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    if (in.getByte(in.readerIndex()) != ExitNotice.PREFIX.charAt(0)) {
      context.pipeline().remove(this);
    } else if (in.readableBytes() >= BYTES) {
      String text = in.toString(in.readerIndex(), BYTES, US_ASCII);
      in.skipBytes(in.readableBytes());
      context.close();
      if (text.matches(ExitNotice.PREFIX + "\\p{XDigit}+")) {
        receiver.accept(
            new ExitNotice(HexFormat.fromHexDigitsToLong(text, ExitNotice.PREFIX.length(), BYTES)));
      }
    }
  }
}
