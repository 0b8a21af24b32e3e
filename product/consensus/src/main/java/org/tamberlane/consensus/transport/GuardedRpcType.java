package org.tamberlane.consensus.transport;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;

/** Ratis creates this by its name, and gets from it the {@link GuardedTransport} left in the parameters. */
public final class GuardedRpcType implements RpcType {
    @Override
    public String name() {
        return GuardedRpcType.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
        return parameters.getNonNull(name(), GuardedTransport.class);
    }
}
