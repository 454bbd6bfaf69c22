#pragma once

#include <map>
#include <string>

#include "rpc/endpoint.h"
#include "server/server.pb.h"

namespace fedpool::server {

// The gateways that have recently asked this server for the cluster record. Each running one asks some server every 5
// s.
class GatewayContacts {
 public:
  void record_contact(const rpc::Link& link, TimePoint now) {
    if (now >= sweep_time_) {
      sweep_time_ = now + kLifetime;
      std::erase_if(contacts_, [&](const auto& entry) { return now > entry.second.time + kLifetime; });
    }
    contacts_[link.get_peer_identity().name] = {link.get_peer_address(), now};
  }

  [[nodiscard]] proto::ListGatewaysRequest::Response list_contacts(TimePoint now) const {
    proto::ListGatewaysRequest::Response response;
    for (const auto& [name, contact] : contacts_) {
      if (now > contact.time + kLifetime) continue;
      proto::Attachment& listed = *response.add_contacts();
      listed.set_gateway_name(name);
      listed.set_address(contact.address);
      listed.set_report_age_ms((now - contact.time) / 1ms);
    }
    return response;
  }

 private:
  static constexpr Duration kLifetime = 30s;

  struct Contact {
    Address address;
    TimePoint time;
  };

  std::map<std::string, Contact> contacts_;
  TimePoint sweep_time_;
};

}  // namespace fedpool::server
