package io.evenkeel.net;

import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Message;
import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.ByteWriter;
import io.evenkeel.wire.Codec;
import io.evenkeel.wire.MalformedException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.timeout.IdleStateEvent;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One TCP connection, dialled or accepted. Messages wait in it while it is being dialled. */
final class Connection extends ByteToMessageDecoder {
  /** The largest message, and the most that may wait for a peer before more is dropped. */
  static final int MAX_BYTES = 128 << 20;

  private static final int MAX_HELLO_BYTES = 1024;
  private static final long CROSSING_NANOS = Duration.ofSeconds(2).toNanos();
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
  private static final Codec<Message> MESSAGES = Codec.of(Message.class);

  /** One of the two connections to a peer. */
  record Lane(Address peer, boolean bulky) {}

  private final NettyNetwork network;
  private final List<ByteBuf> waiting = new ArrayList<>();
  private long waitingBytes;
  private final long createdNanos = System.nanoTime();
  private final boolean dialled;
  private volatile boolean quiet;
  private @Nullable Lane lane;
  private volatile @Nullable Channel channel;

  /** The lane is null for an accepted connection, until its hello arrives. */
  Connection(NettyNetwork network, @Nullable Lane lane) {
    this.network = network;
    this.lane = lane;
    dialled = lane != null;
  }

  /** Whether this node dialled it so lately that the peer may have dialled without knowing. */
  boolean isFreshlyDialled() {
    return dialled && System.nanoTime() - createdNanos < CROSSING_NANOS;
  }

  void send(Message message) {
    var out = new ByteWriter(512);
    out.writeInt(0);
    MESSAGES.write(out, message);
    if (out.size() > MAX_BYTES) {
      LOG.warn("Dropped a {} of {} bytes", message.getClass().getSimpleName(), out.size());
      return;
    }
    ByteBuf frame = Unpooled.wrappedBuffer(out.view().putInt(0, out.size() - Integer.BYTES));
    quiet = false;
    Channel open = channel;
    if (open == null) {
      sendWhenOpen(frame);
    } else if (open.isWritable()) {
      open.writeAndFlush(frame, open.voidPromise());
    }
  }

  private synchronized void sendWhenOpen(ByteBuf frame) {
    Channel open = channel;
    if (open != null) {
      open.writeAndFlush(frame);
    } else if (waitingBytes < MAX_BYTES) {
      waitingBytes += frame.readableBytes();
      waiting.add(frame);
    }
  }

  @Override
  public synchronized void channelActive(ChannelHandlerContext context) {
    if (lane != null) {
      ByteWriter hello = new Hello(network.clusterId(), network.self(), lane.bulky).encode();
      context.write(Unpooled.copyInt(hello.size()));
      context.write(Unpooled.wrappedBuffer(hello.view()));
      waiting.forEach(context::write);
      waiting.clear();
      context.flush();
    }
    channel = context.channel();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    if (in.readableBytes() < Integer.BYTES) {
      return;
    }
    int length = in.getInt(in.readerIndex());
    if (length < 0 || length > (lane == null ? MAX_HELLO_BYTES : MAX_BYTES)) {
      in.skipBytes(in.readableBytes());
      throw new MalformedException("it sent a frame of " + length + " bytes");
    }
    if (in.readableBytes() - Integer.BYTES >= length) {
      var frame = new ByteReader(in.skipBytes(Integer.BYTES).readSlice(length).nioBuffer());
      if (lane == null) {
        Hello hello = Hello.read(frame, network.clusterId());
        lane = new Lane(hello.sender(), hello.bulky());
        network.accepted(lane, this);
      } else {
        receive(lane.peer, frame);
      }
    }
  }

  private void receive(Address from, ByteReader frame) {
    quiet = false;
    Message message;
    try {
      message = MESSAGES.read(frame);
    } catch (MalformedException e) {
      // Normal while this node is starting and does not yet listen for everything.
      LOG.debug("Dropped a message from {}: {}", from, e.getMessage());
      return;
    }
    network.received(from, message);
  }

  /**
   * One idle period makes it quiet, and the second closes it. So whichever end closes first, the
   * other finds it quiet, reports no failure, and fails no call on the other lane.
   */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent) {
      if (quiet) {
        forget(false);
        context.close();
      }
      quiet = true;
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    forget(!quiet);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    if (!(failure instanceof IOException)) {
      LOG.warn(
          "Closing the connection with {}: {}",
          context.channel().remoteAddress(),
          failure.toString());
    }
    context.close();
  }

  /** Takes this connection out of use. */
  void forget(boolean failed) {
    if (lane != null) {
      network.closed(lane, this, failed);
    }
  }
}
