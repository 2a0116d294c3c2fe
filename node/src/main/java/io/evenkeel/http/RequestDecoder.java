package io.evenkeel.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Netty's decoder, made to stop between requests. One read from a socket can hold thousands of
 * them, so turning reads off is not enough to bound a connection.
 */
final class RequestDecoder extends HttpRequestDecoder {
  private static final HttpDecoderConfig LIMITS =
      new HttpDecoderConfig()
          .setMaxInitialLineLength(16 * 1024)
          .setMaxHeaderSize(16 * 1024)
          .setMaxChunkSize(64 * 1024);

  /** The event that makes a paused decoder try again. */
  enum Signal {
    RESUME
  }

  private final BooleanSupplier wantsInput;
  private boolean paused;

  /** {@code wantsInput} is asked whenever there are bytes to decode. */
  RequestDecoder(BooleanSupplier wantsInput) {
    super(LIMITS);
    this.wantsInput = wantsInput;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf bytes, List<Object> out)
      throws Exception {
    if (wantsInput.getAsBoolean()) {
      super.decode(context, bytes, out);
    } else {
      paused = true;
      context.channel().config().setAutoRead(false);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    if (paused) {
      context.fireChannelReadComplete(); // Netty would read on, because nothing was decoded.
    } else {
      super.channelReadComplete(context);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
    if (event != Signal.RESUME) {
      super.userEventTriggered(context, event);
    } else if (paused) {
      paused = false;
      channelRead(context, Unpooled.EMPTY_BUFFER);
      context.channel().config().setAutoRead(!paused);
      channelReadComplete(context);
    }
  }
}
